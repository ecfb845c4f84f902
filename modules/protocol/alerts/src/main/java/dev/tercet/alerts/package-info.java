/**
 * After the counts: looks for rings all the time, and keeps the alerts. Read {@code Alerting} first, which wires the
 * two halves together: {@code Detector} finds rings, and {@code AlertStore} keeps them.
 */
package dev.tercet.alerts;
