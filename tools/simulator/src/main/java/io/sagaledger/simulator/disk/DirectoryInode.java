package io.sagaledger.simulator.disk;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A directory. Each unsynced creation, deletion or rename survives a power loss independently of the others. */
final class DirectoryInode implements Inode {
    private final Map<String, Inode> entries = new TreeMap<>();
    private final Map<String, Inode> durableEntries = new TreeMap<>();
    private final List<Consumer<Map<String, Inode>>> unsyncedChanges = new ArrayList<>();

    List<String> listNames() {
        return new ArrayList<>(entries.keySet());
    }

    /** Resolves a relative path; "" is this directory. */
    @Nullable
    Inode findInode(String path) {
        int separator = path.indexOf('/');
        if (separator < 0) {
            return path.isEmpty() ? this : entries.get(path);
        }
        return entries.get(path.substring(0, separator)) instanceof DirectoryInode child
                ? child.findInode(path.substring(separator + 1))
                : null;
    }

    void collectFiles(String prefix, Map<String, FileInode> filesByPath) {
        entries.forEach((name, inode) -> {
            switch (inode) {
                case FileInode file -> filesByPath.put(prefix + name, file);
                case DirectoryInode directory -> directory.collectFiles(prefix + name + "/", filesByPath);
            }
        });
    }

    void changeEntries(Consumer<Map<String, Inode>> change) {
        change.accept(entries);
        unsyncedChanges.add(change);
    }

    void sync() {
        unsyncedChanges.forEach(change -> change.accept(durableEntries));
        unsyncedChanges.clear();
    }

    @Override
    public void losePower(SplittableRandom random) {
        unsyncedChanges.removeIf(_ -> random.nextBoolean());
        sync();
        entries.clear();
        entries.putAll(durableEntries);
        entries.values().forEach(inode -> inode.losePower(random));
        // A lost rename followed by a persisted one would otherwise leave two links to one file.
        Set<Inode> linked = new HashSet<>();
        entries.replaceAll((_, inode) -> linked.add(inode) ? inode : inode.copy());
        durableEntries.putAll(entries);
    }

    @Override
    public DirectoryInode copy() {
        DirectoryInode copy = new DirectoryInode();
        entries.forEach((name, inode) -> copy.entries.put(name, inode.copy()));
        copy.durableEntries.putAll(copy.entries);
        return copy;
    }
}
