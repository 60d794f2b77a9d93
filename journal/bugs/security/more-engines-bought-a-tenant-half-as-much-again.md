# More engines bought a tenant half as much again

**Found by:** `Floods.MoreEnginesBuyATenantLittle`, with 16 of 120 other seeds.

**How it showed:** Two tenants flooded a cluster, and the one with three engines got over 1.5 times the other's rate.

**Cause:** A loop marked every tenant with three quarters of the weighted mean. Of two rivals, that marks the smaller one too until the larger has 1.55 times its work, so nothing pushed the ratio below that.

**Fix:** A tenant needs five sixths of the mean, which makes that 1.35. One of its engines needs only two thirds, so that chance spares none of them.
With seven eighths, 200 equal tenants were marked too seldom to slow down.

**Test:** `TenantLoads.OfTwoRivalsTheOneThatGetsAThirdLessIsSpared`. The story passes with 80 of 80 seeds, and its median ratio fell from 1.43 to 1.30 (simulated).
