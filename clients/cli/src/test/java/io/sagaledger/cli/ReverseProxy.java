package io.sagaledger.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A reverse proxy with its default settings. A configuration names only the two addresses and the proxy's own files. */
enum ReverseProxy {
    /** The timeouts are those of Debian's configuration file; HAProxy itself has none. */
    HAPROXY("haproxy -db -f proxy.conf", """
            defaults
              mode http
              timeout connect 5s
              timeout client 50s
              timeout server 50s
            listen api
              bind 127.0.0.1:%d
              server node %s
            """),
    NGINX("nginx -p . -e stderr -c proxy.conf", """
            daemon off;
            master_process off;
            pid nginx.pid;
            events {}
            http {
              access_log off;
              client_body_temp_path body;
              proxy_temp_path proxy;
              fastcgi_temp_path fastcgi;
              uwsgi_temp_path uwsgi;
              scgi_temp_path scgi;
              server {
                listen 127.0.0.1:%d;
                location / { proxy_pass http://%s; }
              }
            }
            """),
    CADDY("caddy run --adapter caddyfile --config proxy.conf", """
            {
              admin off
            }
            http://:%d {
              bind 127.0.0.1
              reverse_proxy %s
            }
            """);

    private static final String CURL_TIMEOUT_SECONDS = "40";

    private final String commandLine;
    private final String configTemplate;

    ReverseProxy(String commandLine, String configTemplate) {
        this.commandLine = commandLine;
        this.configTemplate = configTemplate;
    }

    Process startProcess(Path directory, int port, URI nodeUrl) throws IOException {
        return startProcess(directory, createConfig(port, nodeUrl));
    }

    Process startProcess(Path directory, String config) throws IOException {
        Files.writeString(directory.resolve("proxy.conf"), config);
        String[] command = commandLine.split(" ", -1);
        command[0] = Executables.findExecutable(command[0]).getPath();
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("proxy.log").toFile());
        for (String variable : List.of("XDG_CONFIG_HOME", "XDG_DATA_HOME")) {
            builder.environment().put(variable, directory.toString());
        }
        return builder.start();
    }

    String createConfig(int port, URI nodeUrl) {
        return configTemplate.formatted(port, nodeUrl.getAuthority());
    }

    static Process startCurl(URI url, String token, String... options) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Executables.findExecutable("curl").getPath(),
                "--silent",
                "--fail",
                "--noproxy",
                "*",
                "--max-time",
                CURL_TIMEOUT_SECONDS,
                "--header",
                "Authorization: Bearer " + token,
                url.toString()));
        command.addAll(List.of(options));
        return new ProcessBuilder(command).start();
    }
}
