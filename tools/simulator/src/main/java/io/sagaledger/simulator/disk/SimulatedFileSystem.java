package io.sagaledger.simulator.disk;

import io.sagaledger.storage.file.StorageFile;
import io.sagaledger.storage.file.StorageFileSystem;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** One process's view of a {@link SimulatedDisk}. */
final class SimulatedFileSystem implements StorageFileSystem {
    private final SimulatedDisk disk;
    private final DirectoryInode root;
    private final BooleanSupplier processAlive;

    SimulatedFileSystem(SimulatedDisk disk, DirectoryInode root, BooleanSupplier processAlive) {
        this.disk = disk;
        this.root = root;
        this.processAlive = processAlive;
    }

    @Override
    public StorageFile openFile(String path) throws IOException {
        return new OpenFile(getFile(path));
    }

    @Override
    public StorageFile createFile(String path) throws IOException {
        beginModification();
        if (root.findInode(path) instanceof FileInode existing) {
            existing.truncate(0);
            return new OpenFile(existing);
        }
        FileInode file = new FileInode();
        addEntry(path, file);
        return new OpenFile(file);
    }

    @Override
    public void createDirectory(String path) throws IOException {
        if (root.findInode(path) == null) {
            beginModification();
            addEntry(path, new DirectoryInode());
        }
    }

    @Override
    public List<String> listDirectory(String path) {
        return root.findInode(path) instanceof DirectoryInode directory ? directory.listNames() : List.of();
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        beginModification();
        Inode file = root.findInode(sourcePath) instanceof DirectoryInode directory ? directory : getFile(sourcePath);
        getParent(sourcePath).changeEntries(entries -> {
            entries.remove(getName(sourcePath), file);
            entries.put(getName(targetPath), file);
        });
    }

    @Override
    public void deleteIfExists(String path) throws IOException {
        beginModification();
        if (!listDirectory(path).isEmpty()) {
            throw new DirectoryNotEmptyException(path);
        }
        if (root.findInode(path) != null) {
            getParent(path).changeEntries(entries -> entries.remove(getName(path)));
        }
    }

    @Override
    public void syncDirectory(String path) throws IOException {
        beginModification();
        getDirectory(path).sync();
    }

    @Override
    public Closeable lockRoot() {
        // A simulated host runs one process at a time.
        return () -> {};
    }

    private void beginModification() throws IOException {
        if (processAlive.getAsBoolean()) {
            disk.countOperation();
        }
        if (!processAlive.getAsBoolean()) {
            throw new InjectedIoException("the process has crashed");
        }
    }

    private void addEntry(String path, Inode inode) throws IOException {
        disk.checkFreeSpace();
        getParent(path).changeEntries(entries -> entries.put(getName(path), inode));
    }

    private FileInode getFile(String path) throws IOException {
        if (root.findInode(path) instanceof FileInode file) {
            return file;
        }
        throw new NoSuchFileException(path);
    }

    private DirectoryInode getDirectory(String path) throws IOException {
        if (root.findInode(path) instanceof DirectoryInode directory) {
            return directory;
        }
        throw new NoSuchFileException(path);
    }

    private DirectoryInode getParent(String path) throws IOException {
        return getDirectory(path.substring(0, Math.max(0, path.lastIndexOf('/'))));
    }

    private static String getName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    private final class OpenFile implements StorageFile {
        private final FileInode inode;
        private boolean closed;

        OpenFile(FileInode inode) {
            this.inode = inode;
        }

        @Override
        public long getSize() throws IOException {
            return getOpenInode().getSize();
        }

        @Override
        public int read(long position, byte[] target, int offset, int length) throws IOException {
            disk.checkReadable();
            return getOpenInode().read(position, target, offset, length);
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            beginModification();
            if (position + length > getSize()) {
                disk.checkFreeSpace();
            }
            inode.write(Math.toIntExact(position), Arrays.copyOfRange(source, offset, offset + length));
        }

        @Override
        public void truncate(long size) throws IOException {
            beginModification();
            getOpenInode().truncate(Math.toIntExact(size));
        }

        @Override
        public void sync() throws IOException {
            beginModification();
            disk.syncFile(getOpenInode());
            // A process can also crash between a completed sync and its next instruction.
            beginModification();
        }

        @Override
        public void close() {
            closed = true;
        }

        private FileInode getOpenInode() throws IOException {
            if (closed) {
                throw new ClosedChannelException();
            }
            return inode;
        }
    }
}
