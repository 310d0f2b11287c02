/** The endpoints of openapi.yaml. Handlers run on virtual threads and block. */
package org.mailrewind.admin.routes;
