/** The coordinator's replicated state: pure functions from a state and a command to the next state. */
package org.mailrewind.coordinator.state;
