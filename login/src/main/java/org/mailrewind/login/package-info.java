/** Logins of mail users, for every protocol. */
package org.mailrewind.login;
