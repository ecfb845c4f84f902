/** Every timeout, period and buffer size of the protocol, each with its reason. */
package dev.tercet.platform.tuning;
