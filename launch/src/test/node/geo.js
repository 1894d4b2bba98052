// Drives the gateway with node-redis. Usage: node geo.js PORT
import assert from 'node:assert/strict';
import {createClient} from 'redis';

for (const RESP of [2, 3]) {
  const client = await createClient({RESP, socket: {host: '127.0.0.1', port: Number(process.argv[2])}}).connect();
  const key = `node${RESP}`;
  assert.equal(await client.geoAdd(key, [
    {member: 'Palermo', longitude: 13.361389, latitude: 38.115556},
    {member: 'Catania', longitude: 15.087269, latitude: 37.502669}]), 2);
  assert.equal(await client.geoDist(key, 'Palermo', 'Catania'), 166274.1516);
  const found = await client.geoSearchWith(
    key, {longitude: 15, latitude: 37}, {radius: 200, unit: 'km'}, ['WITHDIST', 'WITHCOORD'], {SORT: 'ASC'});
  assert.deepEqual(found.map(hit => [hit.member, Number(hit.distance)]), [['Catania', 56.4413], ['Palermo', 190.4424]]);
  await assert.rejects(client.multi().zRem(key, 'Palermo').exec(), /no transactions/);
  assert.deepEqual(await Promise.all([client.zCard(key), client.zRem(key, 'Palermo'), client.zCard(key)]), [2, 1, 1]);
  await client.close();
}
console.log('passed');
