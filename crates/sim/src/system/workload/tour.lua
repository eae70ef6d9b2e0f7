local call, key, item = redis.call, ARGV[2], ARGV[3]
local places, sketch, counter, spare = key .. ':places', key .. ':sketch', key .. ':counter', key .. ':spare'
local old = call('GET', key)
local _, count = (old or ''):gsub(',', '')
local new = (old or '') .. item

if old then
  assert(not call('SET', key, new, 'IFNE', old))
  assert(call('SET', key, new, 'IFDEQ', call('DIGEST', key)))
else
  assert(call('MSETEX', 1, key, new, 'NX') == 1)
end
assert(call('INCREX', counter, 'BYINT', 5, 'UBOUND', count + 1, 'SATURATE')[2] == 1)

call('GEOADD', places, count / 10, 50, item)
local nearest = call('GEOSEARCH', places, 'FROMMEMBER', item, 'BYRADIUS', 20000, 'km', 'ASC')
assert(#nearest == count + 1 and nearest[1] == item)
assert(#call('GEORADIUS', places, count / 10, 50, 10, 'km') == math.min(count + 1, 2))
assert(count == 0 or math.floor(call('GEODIST', places, item, nearest[2], 'km')) == 7)
assert(math.abs(call('GEOPOS', places, item)[1][2] - 50) < 1e-5 and #call('GEOHASH', places, item)[1] == 11)

call('PFADD', spare, item)
call('PFMERGE', sketch, spare)
call('RESTORE', spare, 0, call('DUMP', sketch), 'REPLACE')
assert(call('PFADD', spare, unpack(nearest)) == 0 and math.abs(call('PFCOUNT', spare) - count) < 3 + count / 20)
assert(call('DELEX', spare, 'IFEQ', call('GET', sketch)) == 1 and not call('OBJECT', 'ENCODING', spare))
return #new
