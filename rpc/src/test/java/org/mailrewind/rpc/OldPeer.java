package org.mailrewind.rpc;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Speaks the handshake of release 0.1.0, which announces no feature level. */
record OldPeer(Socket socket) implements AutoCloseable {
    private static final ClusterSecret SECRET = new ClusterSecret("secret".getBytes(StandardCharsets.UTF_8));

    void authenticateAsClient() throws IOException {
        byte[] clientNonce = ClusterSecret.generateNonce();
        writeFrame(Frames.HELLO, 0, clientNonce);
        byte[] serverNonce = Arrays.copyOf(readPayload(), ClusterSecret.NONCE_BYTES);
        writeFrame(Frames.PROOF, 0, SECRET.computeProof(Frames.PROOF, clientNonce, serverNonce));
    }

    void answerHello() throws IOException {
        byte[] serverNonce = ClusterSecret.generateNonce();
        byte[] proof = SECRET.computeProof(Frames.CHALLENGE, readPayload(), serverNonce);
        ByteBuffer challenge = ByteBuffer.allocate(serverNonce.length + proof.length);
        writeFrame(Frames.CHALLENGE, 0, challenge.put(serverNonce).put(proof).array());
    }

    void writeFrame(byte type, int methodId, byte[] payload) throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(Frames.HEADER_BYTES + payload.length);
        frame.putInt(payload.length).put(type).putInt(0).putInt(methodId).put(payload);
        socket.getOutputStream().write(frame.array());
    }

    /** Returns the payload of the next frame that is not a keepalive. */
    byte[] readPayload() throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        byte[] payload = new byte[input.readInt()];
        byte type = input.readByte();
        input.skipNBytes(2 * Integer.BYTES);
        input.readFully(payload);
        return type == Frames.KEEPALIVE ? readPayload() : payload;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
