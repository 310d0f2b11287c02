# A user's rules, as a webmail editor writes them. The generated mail matches only the first two, which leave it in INBOX.
require ["fileinto", "imap4flags", "mailbox"];
# rule:[Replies from the family]
if allof (header :matches "Subject" "Re: *", header :contains "X-Mailer" "Apple Mail") { keep; stop; }
# rule:[Colleagues]
if address :matches "From" "a*@*-corp.example" { fileinto "INBOX"; stop; }
# rule:[Blocked senders]
if address :is "From" ["sales@shop.test", "offers@travel.test", "contact${MAILBOX_INDEX}@club.test"] { discard; stop; }
# rule:[Lists]
if header :contains "List-Id" ["<dev.lists.test>", "<users.lists.test>"] { fileinto :create "Lists"; stop; }
# rule:[Monitoring]
if anyof (header :contains "Subject" ["[cron]", "[alert]"], address :domain :is "From" "monitor.test") {
    fileinto :create :flags "\\Seen" "Monitoring";
    stop;
}
# rule:[Team]
if address :is ["To", "Cc"] "team${MAILBOX_INDEX}@company.test" { addflag "\\Flagged"; }
