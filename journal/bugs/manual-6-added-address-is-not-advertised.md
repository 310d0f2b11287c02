# A node that was added by another address got no replica (manual-6)

**Found by** an independent tester (a model), area manual.

**How it showed.** A node that advertises its IP address was added by its host name. Status called it up, and a drain never ended.

**Cause.** Heartbeats identify a node by the text of its advertised address, whereas status counts any answer.

**Fix.** `ClusterRoutes.checkNodeAgrees` refuses an address that the node does not advertise. For a node that starts after it was added,
`cluster status` has a warning, which `ClusterDiagnosisTest.otherAdvertisedAddressIsAWarning` covers.

**Test.** `PlacementIT.additionIsRefusedIfItContradictsTheNode` failed without the fix. `operator/node_with_other_address_is_reported_up` passes.

**A front-end's address** has no RPC listener, so `add-node` takes it for a node that has yet to start. With its admin, IMAP and SMTP ports, each added
node got no replica within 8 s, status called it down and named `remove-node`, and that command restored health.
