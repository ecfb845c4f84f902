/**
 * The {@code tercet} command, one class for each subcommand. It only starts and calls the other modules. Read
 * {@code Main} first.
 */
package dev.tercet.cli;
