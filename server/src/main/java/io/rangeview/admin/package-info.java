/**
 * The requests, responses and client of the HTTP admin API.
 *
 * <h2>Browsers</h2>
 *
 * <p>A web page can make the operator's browser send requests to a loopback port. The admin API therefore refuses any
 * request with an {@code Origin} header or a {@code Sec-Fetch-Site} other than {@code none}, and a POST that is not
 * {@code application/json}. The exceptions are the status page's own GET requests and a link to {@code /}. Without TLS
 * it also refuses a {@code Host} header that is not an IP address or {@code localhost} (DNS rebinding); with TLS, the
 * browser's check of the certificate does that. The page's content security policy allows no other origin, no framing
 * and no markup from strings, so names and keys stay text.
 *
 * <h2>Fault injection</h2>
 *
 * <p>These endpoints exist only with {@code fault_injection: true}, and affect the node that receives them.
 *
 * <table>
 *   <caption>{@code POST /v1/faults/...}</caption>
 *   <tr><th>{@code POST /v1/faults/...}<th>Body<th>Effect
 *   <tr><td>{@code skip-writes}
 *       <td>{@code count}
 *       <td>Base replicas apply the next writes as if they changed nothing
 *   <tr><td>{@code drop-messages}
 *       <td>{@code channel}, {@code count}
 *       <td>Discards the next received messages of a channel, such as {@code RAFT}
 *   <tr><td>{@code delay-copy-chunks}
 *       <td>{@code delay_millis}
 *       <td>Slows the rebuild tasks that the node serves
 *   <tr><td>{@code blocked-peers}
 *       <td>{@code inbound}, {@code outbound}: address lists
 *       <td>Discards all internode traffic from and to those addresses. Empty lists heal
 *   <tr><td>{@code flush}
 *       <td>
 *       <td>Writes the unflushed rows to data files
 * </table>
 *
 * <p>As with real packet loss in one direction, a one-way block closes the connection after 5 s and prevents a new one.
 *
 * <h2>Connections</h2>
 *
 * <p>The port holds 256 connections, or 1/16 of {@code ulimit -n} if that is less. Beyond that it closes the oldest
 * idle one of the address that has the most. It also closes a connection that completes no request for 30 s.
 */
@NullMarked
package io.rangeview.admin;

import org.jspecify.annotations.NullMarked;
