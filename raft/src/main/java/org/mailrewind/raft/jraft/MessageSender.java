package org.mailrewind.raft.jraft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.util.Endpoint;
import java.time.Duration;

/** The transport for one replica's library messages. */
public interface MessageSender {
    void send(Endpoint endpoint, Object request, InvokeCallback callback, Duration timeout);
}
