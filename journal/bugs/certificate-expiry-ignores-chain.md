# `CertificateExpiring` looked only at the leaf certificate

**Found** on a list of untested leads, whose author is not recorded.

**How it showed.** With a leaf that had 90 days left and an intermediate certificate that had 5, the expiry behind the metric was 90 days away.

**Cause.** `ReloadingTlsContext` read the chain's first certificate.

**Fix.** It reports the earliest expiry of the chain and, for `cluster.tls`, of the issuing authority. Other authorities in the file do not
count, because a retired one would raise the alert for ever.

**Tests.** Both cases of `ReloadingTlsContextTest` failed without the fix.
