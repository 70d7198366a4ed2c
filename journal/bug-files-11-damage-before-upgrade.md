# files-11: an upgrade from format 1 takes damaged blocks for intact (open)

**Found by** reading the manual.

**No fix is possible.** Format 1 stored one copy of each byte, and no checksum outside its journal. A disk on which a bit has changed equals one to which
a client wrote that bit, so a conversion treats both alike. Only a comparison with a source outside the cluster finds such damage. There is no test.
