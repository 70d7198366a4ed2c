# The independent check

`varve-audit` ([testing](../docs/testing.md#audit)) was written from the design and the manual, without reading
`varve-check`, the chaos checker or the simulator's model. [bugs-found.md](bugs-found.md) lists what it found.
