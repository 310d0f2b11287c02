# Two loops without an end in the cluster's membership

**Found** as leads by independent testers (models).

| How it showed | Fix | Test |
| --- | --- | --- |
| Two front-ends with one name raised the topology's epoch at each heartbeat. | A front-end's description is replaced only after 3 s without a heartbeat that has it. A restart with other ports is recorded that much later. | `NodeMonitorTest` |
| `cluster drain-node` waited for ever after `cluster add-node` had ended the drain. | It fails after 5 s of answers in which the node is not draining. | None |
