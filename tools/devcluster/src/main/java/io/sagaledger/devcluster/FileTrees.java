package io.sagaledger.devcluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Recursive file operations. */
public final class FileTrees {
    private FileTrees() {}

    /** Deletes {@code root} and everything below it, if it exists. */
    public static void deleteTree(Path root) throws IOException {
        for (Path path : listTree(root).reversed()) {
            Files.delete(path);
        }
    }

    /** Replaces {@code target} with a copy of {@code source}. */
    public static void copyTree(Path source, Path target) throws IOException {
        deleteTree(target);
        for (Path path : listTree(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
    }

    /** Lists {@code root} and everything below it, parents first. */
    public static List<Path> listTree(Path root) throws IOException {
        if (!Files.exists(root)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.toList();
        }
    }
}
