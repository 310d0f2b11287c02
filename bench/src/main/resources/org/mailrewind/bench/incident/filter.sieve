require ["fileinto", "envelope", "body", "relational", "comparator-i;ascii-numeric"];

if header :contains "X-Virus-Status" "infected" { discard; stop; }
if address :domain :matches "from" [${BLOCKED_DOMAINS}] { discard; stop; }
if envelope :domain :is "from" ["bulk-relay.invalid", "open-proxy.invalid", "botnet.invalid"] { discard; stop; }
if size :over 45M { fileinto "Junk"; stop; }
if not exists ["from", "date"] { fileinto "Junk"; stop; }
if header :contains "Authentication-Results" ["dmarc=fail", "dkim=permerror"] { fileinto "Junk"; stop; }
if header :matches "Received-SPF" "fail *" { fileinto "Junk"; stop; }
if header :contains "Subject" ["lottery winner", "wire transfer urgently", "miracle cure"] { fileinto "Junk"; stop; }
if header :matches "Subject" ["*100% free*", "*act now*!!!*"] { fileinto "Junk"; stop; }
if header :contains "X-Mailer" ["MassSender", "BulkBlaster"] { fileinto "Junk"; stop; }
if address :localpart :is "from" ["winner", "prize-desk", "claims-agent"] { fileinto "Junk"; stop; }
if header :contains "Received" ["dynamic-pool.invalid", "unknown [0.0.0.0]"] { fileinto "Junk"; stop; }
if header :contains "Content-Type" ["application/x-msdownload", "application/x-sh"] { fileinto "Junk"; stop; }
if allof (exists "Reply-To", address :domain :is "reply-to" "payout.invalid") { fileinto "Junk"; stop; }
if header :is "X-Priority" "1 (Highest)" { fileinto "Junk"; stop; }
if header :value "ge" :comparator "i;ascii-numeric" "X-Spam-Score" "${SPAM_THRESHOLD}" { fileinto "Junk"; stop; }
if header :contains "X-Url-Check" "${PHISHING_KEY}" { fileinto "Junk"; stop; }
${BODY_RULE}
if header :is "Auto-Submitted" "auto-replied" { fileinto "Archive"; stop; }
if address :localpart :is "from" ["receipts", "statements"] { fileinto "Archive"; stop; }
if anyof (header :is "Precedence" "bulk", exists "List-Id") { fileinto "Archive"; stop; }
keep;
