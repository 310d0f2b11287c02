package org.mailrewind.raft.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;

/** The library's process-wide options, which it reads when its classes load. */
public final class LibrarySetup {
    /** The payload of one checkpoint transfer RPC. */
    public static final int TRANSFER_CHUNK_BYTES = 1 << 20;

    private LibrarySetup() {}

    public static void initialize() {
        // Sizes the library's own pools, which carry only timer events here.
        System.setProperty("jraft.available_processors", "2");
        System.setProperty("jraft.byte_buf.size", Integer.toString(TRANSFER_CHUNK_BYTES));
        // Each thread would pool 256 send buffers, which grow to the largest append that they have held, up to 4 MiB.
        System.setProperty("jraft.max_collector_size_per_thread", "0");
        // The library's message classes predate protobuf 21.7, so crafted input can make their parsing slow
        // (CVE-2022-3171). NonMergingParser refuses such input from the network.
        System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
        loadKeepingSignalHandler();
        PatchedNodeImpl.checkPrivateMembers();
    }

    /**
     * When it loads, the library takes over SIGUSR2 to dump its state into the working directory. The JVM needs that
     * signal to suspend threads for Flight Recorder, so its handler is put back. Reflection avoids the compiler's
     * warning about {@code sun.misc}, which cannot be suppressed.
     */
    private static void loadKeepingSignalHandler() {
        try {
            Class<?> signalType = Class.forName("sun.misc.Signal");
            Class<?> handlerType = Class.forName("sun.misc.SignalHandler");
            Method setHandler = signalType.getMethod("handle", signalType, handlerType);
            Object signal = signalType.getConstructor(String.class).newInstance("USR2");
            Object original = setHandler.invoke(
                    null, signal, handlerType.getField("SIG_IGN").get(null));
            MethodHandles.lookup().ensureInitialized(NodeImpl.class);
            setHandler.invoke(null, signal, original);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the runtime lacks the jdk.unsupported module", e);
        }
    }
}
