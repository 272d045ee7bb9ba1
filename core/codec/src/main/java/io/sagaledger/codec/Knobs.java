package io.sagaledger.codec;

/** Switches of an experiment, which a thread rereads from the file that the environment variable KNOBS names. */
public final class Knobs {
    public static volatile long intervalUs = 0, readUs = 5000, steady = 1, entryUs = 0, ackMs = 25, syncUs = 0, applyUs = 0, inlineUs = 0, api = 1;

    static {
        String file = System.getenv("KNOBS");
        if (file != null) {
            Thread.ofPlatform().daemon().name("knobs").start(() -> {
                String last = "";
                while (true) {
                    try {
                        Thread.sleep(250);
                        String text = java.nio.file.Files.readString(java.nio.file.Path.of(file)).trim();
                        if (!text.equals(last)) {
                            last = text;
                            for (String pair : text.split(" ", -1)) {
                                Knobs.class.getField(pair.split("=", -1)[0]).setLong(null, Long.parseLong(pair.split("=", -1)[1]));
                            }
                        }
                    } catch (Exception exception) {
                        last = "";
                    }
                }
            });
        }
    }

    private Knobs() {}
}
