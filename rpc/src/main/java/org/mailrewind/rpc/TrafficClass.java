package org.mailrewind.rpc;

/** Each class has its own connection and byte budget per peer, so one class never queues behind another. */
public enum TrafficClass {
    /** Small messages that failure detection depends on: heartbeats and votes. */
    CONTROL,
    /** Log replication. It is apart from client requests so that their back-pressure cannot stall it. */
    REPLICATION,
    /** Ordinary requests. */
    DEFAULT,
    /** Large transfers, such as checkpoint files and message bodies. */
    BULK,
    /** Tests of a network path. A large packet that the path drops blocks every later message of its connection. */
    PATH_TEST
}
