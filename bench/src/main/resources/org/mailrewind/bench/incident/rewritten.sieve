require ["body", "comparator-i;ascii-numeric", "envelope", "fileinto", "relational"];

if anyof (
    envelope :domain :matches "from" ["bulk-*.invalid", "open-*.invalid", "botnet.invalid"],
    address :domain :matches ["from", "sender"] [${BLOCKED_DOMAINS}],
    header :matches "X-Virus-Status" "infect*"
) {
    discard;
} elsif anyof (
    header :value "ge" :comparator "i;ascii-numeric" ["X-Spam-Score", "X-Rspamd-Score"] "${SPAM_THRESHOLD}",
    header :matches "X-Url-Check" "*${PHISHING_KEY}*",
    not allof (exists "date", exists "from"),
    size :over 40M
) {
    fileinto "Junk";
} elsif anyof (
    header :matches "Authentication-Results" ["*dmarc=fail*", "*dkim=permerror*", "*spf=fail*"],
    header :contains "Received-SPF" ["softfail", "permerror"],
    header :contains "Received" ["dynamic-pool.invalid", "dialup.invalid", "unknown [0.0.0.0]"],
    address :domain :is ["reply-to", "sender"] "payout.invalid",
    address :localpart :matches "from" ["winner*", "prize-*", "claims-*"]
) {
    fileinto "Junk";
} else {
${BODY_RULE}
    if anyof (
        header :contains "Subject" ["lottery winner", "wire transfer", "miracle cure", "100% free", "act now"],
        header :matches ["X-Mailer", "User-Agent"] ["MassSender*", "BulkBlaster*"],
        header :matches "Content-Type" "application/x-*",
        header :contains "X-Priority" "Highest"
    ) {
        fileinto "Junk";
    } elsif anyof (
        header :matches "List-Id" "*<*>*",
        header :is "Precedence" ["bulk", "list"],
        header :matches "Auto-Submitted" "auto-*",
        address :localpart :is "from" ["receipts", "statements", "billing-robot"]
    ) {
        fileinto "Archive";
    }
}
