/** What clients sent and got, and whether that keeps the promises. Shares no logic with the code under test. */
package dev.meander.sim.check;
