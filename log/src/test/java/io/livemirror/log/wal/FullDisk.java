package io.livemirror.log.wal;

import io.livemirror.core.io.Disk;
import io.livemirror.core.io.DiskFile;
import io.livemirror.core.libc.SystemErrors;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Path;

/** The local disk, with the number of refused synchronous writes and file creations that a test sets. */
final class FullDisk {

    int refusedWriteCount;
    int refusedCreationCount;
    String refusalMessage = SystemErrors.listOutOfSpaceMessages().getFirst();

    Disk createView() {
        return createProxy(Disk.class, (_, method, arguments) -> switch (method.getName()) {
            case "openSynchronousFile" -> wrapFile(Disk.LOCAL.openSynchronousFile((Path) arguments[0]));
            case "openFile" -> {
                if (refusedCreationCount > 0) {
                    refusedCreationCount--;
                    throw new FileSystemException(arguments[0].toString(), null, refusalMessage);
                }
                yield method.invoke(Disk.LOCAL, arguments);
            }
            default -> method.invoke(Disk.LOCAL, arguments);
        });
    }

    private DiskFile wrapFile(DiskFile file) {
        return createProxy(DiskFile.class, (_, method, arguments) -> {
            if (method.getName().equals("write") && refusedWriteCount > 0) {
                refusedWriteCount--;
                ByteBuffer source = (ByteBuffer) arguments[1];
                source.position(source.limit() / 2);
                throw new IOException(refusalMessage);
            }
            return method.invoke(file, arguments);
        });
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    try {
                        return handler.invoke(proxy, method, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }
}
