# The shipped Prometheus job could not scrape a front-end (admin-1)

**Found by** an independent tester (a model), area operator's tools. The fix of operator-10 had added the front-ends to the job.

**Cause.** A front-end's admin port presents the mail certificate, and the job trusted only the cluster's authority and the node's
host name. The `curl` of the upgrade loop had the same mistake, and named `ca.pem` for `ca.crt`.

**Fix.** Front-ends have their own job, with the mail host as `server_name` and the label `job: mailrewind`. Serving the cluster's
certificate there instead would have broken the health checks of existing load balancers.

**Test.** `operator/prometheus_job_cannot_scrape_frontend` runs Prometheus with the shipped files. It exited with 1 for the tester
and exits with 0 now. It now makes the mail certificate's authority a system one, as a public authority is.
`AlertRulesTest` checks the job's settings without a scrape, and failed with the file of 0.2.0.
