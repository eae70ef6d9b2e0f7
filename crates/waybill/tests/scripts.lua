-- Each line is a script, on which Waybill and Redis must agree. KEYS has three keys of one slot.
return {1, 2.9, -2.9, 'x', true, false, {ok = 'fine'}, {err = 'MY bad'}, {}, 1e30, 0/0, nil, 7}
return {KEYS, ARGV, #KEYS, type(ARGV[1])}
return {{double = 1.5}, {double = 1e100}, {double = 0.1}, {big_number = '12\r\n3'}, {map = {a = 1}}, {set = {a = 1}}}
return {verbatim_string = {format = 'txt', string = 'text'}}
redis.setresp(3) return {true, false}
return {{ok = 'a\r\nb'}, {err = ''}, {err = '-x'}, {ok = 1}, {err = {}}}
return {redis.error_reply('x'), redis.error_reply('-A x'), redis.error_reply('A x\r\n'), redis.error_reply(1)}
return {redis.status_reply('x'), redis.status_reply(), redis.sha1hex('a'), redis.sha1hex(12)}
return setmetatable({}, {__index = function() return 1 end})
return _G
return +
error('x')
error('x', 0)
error()
error(5)
error(true)
error({err = 'MY x'})
local x = nil; return x.y
local function f() error('deep', 2) end f()
a = 1
return a
redis.call = 1
setmetatable(_G, {})
rawset(_G, 'a', 1)
getmetatable('').__index = 1
redis.call()
redis.call('nope')
redis.call('multi')
redis.call('watch', KEYS[1])
redis.call('eval', 'return 1', 0)
redis.call('get')
redis.call('ping', 1, 2)
redis.call('get', {})
redis.call('select', 99)
redis.sha1hex()
redis.setresp(4)
redis.log(1)
redis.log(9, 'x')
redis.set_repl(9)
return {redis.log(redis.LOG_DEBUG, 'x'), redis.replicate_commands(), redis.REDIS_VERSION_NUM > 0}
return {redis.call('ping'), redis.call('ping', 'x'), redis.call('echo', 1.5), #redis.call('time')}
return {redis.acl_check_cmd('set', KEYS[1], 1), pcall(redis.acl_check_cmd, 'nope')}
return {pcall(redis.call, 'incr')}
return {xpcall(function() redis.call('incr') end, type)}
return {redis.pcall('nope').err, redis.pcall().err}
redis.call('set', KEYS[1], 'text') redis.call('incr', KEYS[1])
return redis.call('get', KEYS[1])
local t = {} for _, n in ipairs({7.4e15 + 1, 0.1, -0.0, 1e17, 1e-7, 1/0, 2^63, 1/3}) do t[#t + 1] = redis.call('echo', n) end return t
redis.call('hset', KEYS[2], 'a', 1) return {redis.call('hgetall', KEYS[2]), redis.call('hget', KEYS[2], 'b') == false}
redis.setresp(3) return {redis.call('hgetall', KEYS[2]).map.a, redis.call('hgetall', KEYS[2]), redis.call('hget', KEYS[2], 'b') == nil}
redis.setresp(3) return redis.call('hrandfield', KEYS[2], 1, 'withvalues')
return {redis.call('lpop', KEYS[3], 2), redis.call('blmpop', 0, 1, KEYS[3], 'left'), redis.call('type', KEYS[3]).ok}
redis.call('rpush', KEYS[3], unpack({1, 2, 3})) return {redis.call('lpop', KEYS[3]), redis.call('blmpop', 0, 1, KEYS[3], 'left')}
return {tostring(1e14), tostring(1e15), tostring(-0.0), tostring(0.1), tostring(1/0), tostring(123456.789e-10), tostring(nil), tostring(cjson.null)}
return tostring(setmetatable({}, {__tostring = function() return 'mine' end}))
return {tonumber('0x10'), tonumber('z', 36), select('#', unpack({1, nil, 3})), select(-1, 1, 2), loadstring('return ...')(4)}
return {pcall(loadstring('error("x")'))}
return {select(2, loadstring('return +', 'name'))}
local f = coroutine.wrap(function(a) return coroutine.yield(a + 1) * 2 end) return {f(1), f(5)}
math.randomseed(10) return {math.random(1000), math.random(5, 9), tostring(math.random()), pcall(math.random, 0)}
return {math.floor(2.5), math.fmod(-7, 3), math.max(1, '5'), tostring(math.log(10)), math.pow(2, 10), tostring(math.huge)}
local t = {5, 3, 9, 1} table.sort(t) table.insert(t, 1, 0) table.insert(t, 7) return {table.remove(t, 2), table.getn(t), table.maxn(t), t}
local t = {'b', 'a', 'C'} table.sort(t, function(a, b) return a > b end) return table.concat(t, ', ', 1, 2)
table.sort({1, 'x'})
return table.concat({1, 2.5, 'x', {}})
return {table.concat({}), table.concat({1, 2}, 3), table.concat({1, 2}, '', 3)}
return {('abc'):sub(2), ('abc'):sub(-2, -2), ('abc'):sub(0, 99), ('abc'):sub(3, 1), ('abc'):sub(-99, 1), string.sub(123, 2)}
return {('aB'):upper(), ('aB'):lower(), ('abc'):reverse(), ('ab'):rep(3), ('ab'):rep(-1), ('abc'):len(), string.char(65), ('abc'):byte(1, -1)}
return string.format('%5.2f %d %s %q %x %5s', 1.005, 42, 'x', 'a\nb', 255, 1)
return string.rep()
return ('x'):rep({})
return {('a.b'):find('.', 1, true), ('abc'):find('', 10), ('abc'):find('b', -2), ('abc'):find('(b)(c)')}
return {('hello world'):gsub('o', {o = 0}), ('abc'):gsub('%w', '%0%0', 2), ('abc'):gsub('', '-'), ('abc'):gsub('b', '%%')}
return {('abc'):gsub('.', function(c) if c ~= 'b' then return c:upper() end end), ('ab'):gsub('.', setmetatable({}, {__index = function() return 'z' end}))}
return ('abc'):gsub('.', function() return {} end)
return ('abc'):gsub('.', function() error('inside') end)
return ('abc'):gsub('.', true)
local t = {} for k, v in ('a=1, b=2'):gmatch('(%w+)=(%w+)') do t[#t + 1] = k .. v end return t
return {bit.band(0xff, 0x0f, 6), bit.bor(1, 2), bit.bxor(5, 1), bit.bnot(0), bit.tobit(2^32 + 1), bit.tobit(2.5), bit.tobit(0xffffffff)}
return {bit.lshift(1, 33), bit.rshift(-1, 28), bit.arshift(-256, 4), bit.rol(0x12345678, 12), bit.ror(1, 1), bit.bswap(0x12345678)}
return {bit.tohex(255), bit.tohex(255, -4), bit.tohex(-1, 2), bit.tohex(1, 0), pcall(bit.band)}
return {cjson.encode({}), cjson.encode({1, 'a', {b = false}, cjson.null}), cjson.encode({[1] = 1, [3] = 3}), cjson.encode({[0.5] = 1})}
return {cjson.encode('"\\/\b\f\n\r\t\1\127\200'), cjson.encode(7.4e15 + 1), cjson.encode(0.1), cjson.encode(nil), cjson.encode(-1e-9)}
return cjson.encode({attempts = 3, delay = 0, backoff = {type = 'fixed', delay = 1000}, jobId = 'x', [7] = true})
return cjson.encode({[100] = 1})
return cjson.encode(0/0)
return cjson.encode(type)
return cjson.encode({[true] = 1})
return cjson.encode()
local r = {cjson.encode_sparse_array(true)} r[4] = cjson.encode({[100] = 1}) cjson.encode_sparse_array(false) return r
cjson.encode_number_precision(3) local r = cjson.encode(1234.5) cjson.encode_number_precision(14) return r
return cjson.encode(cjson.decode(' {"a": [1, -2.5e3, true, null, {}], "b": "\\u00e9\\ud83d\\ude00\\n"} '))
local t = {} for _, s in ipairs({'', '{1', '[1,]', '"a', '"\\x"', '"\\ud800"', '[1 2]', '{"a" 1}', '{"a":1', '1 1', 'tru', '-', "'"}) do t[#t + 1] = select(2, pcall(cjson.decode, s)) end return t
return {cjson.decode('0x10'), cjson.decode('+1'), cjson.decode('007'), tostring(cjson.decode('-Infinity')), cjson.decode(5)}
return cmsgpack.pack(0, 127, 128, 255, 256, 65536, 2^32, 2^53, -1, -32, -33, -128, -129, -32769, -2^31 - 1, 0.5, 0.1, 1/0, 2^64, true, nil, type)
return cmsgpack.pack('', ('x'):rep(31), ('x'):rep(32), ('x'):rep(256), {}, {1, {2}}, {[2] = 1}, {a = 1}, {('x'):rep(16):byte(1, -1)})
return {cmsgpack.unpack(cmsgpack.pack(1, -200, 70000, -2^40, 'x', {1, {'y'}}, ('z'):rep(300)))}
local t = cmsgpack.unpack(cmsgpack.pack({a = 0.25, b = {c = false}})) return {tostring(t.a), tostring(t.b.c), #cmsgpack.unpack('\148\1\192\3\192')}
return {{cmsgpack.unpack_one('\1\2\3', 1)}, {cmsgpack.unpack_limit('\1\2\3', 5)}, {cmsgpack.unpack_limit('\1\2\3', 0, 1)}}
return cmsgpack.unpack('\146')
return cmsgpack.unpack('\193')
return cmsgpack.unpack('\129\192\1')
return cmsgpack.unpack_one('a', 5)
return cmsgpack.pack()
return struct.pack('>bBhHi3I<lfd x s c2 c0', -1, 255, -2, 2, -3, 4, -5, 0.5, 0.1, 'a', 'bcd', 'ef')
return {struct.size('!4 b i b d'), struct.pack('!4 b h b i', 1, 2, 3, 4), struct.unpack('>h B c0 s', '\255\254\2abcd\0')}
return {tostring((struct.unpack('d', struct.pack('d', 0.1)))), struct.unpack('<I2', 'x\1\2', 2)}
return struct.unpack('i4', 'a')
return struct.pack('y')
redis.call('del', KEYS[3]) redis.call('zadd', KEYS[3], 7.4e15 + 1, 'a', 0.1, 'b') return redis.call('zrange', KEYS[3], 0, -1, 'withscores')
redis.setresp(3) return {redis.call('zscore', KEYS[3], 'b').double * 10, redis.call('zpopmin', KEYS[3], 2)}
redis.setresp(3) redis.call('sadd', KEYS[3], 'a') return {redis.call('smembers', KEYS[3]).set.a, redis.call('publish', 'c', 'm')}
redis.call('del', KEYS[3]) redis.call('xadd', KEYS[3], '1-1', 'f', 'v') return redis.call('xread', 'streams', KEYS[3], 0)
redis.setresp(3) return {redis.call('xread', 'streams', KEYS[3], 0), redis.call('xread', 'streams', KEYS[3], '$') == nil}
return {redis.pcall('object').err, redis.pcall('object', 'nope').err, redis.pcall('pfadd').err, redis.pcall('save').err, redis.pcall('memory', 'nope').err, redis.pcall('xinfo', 'stream').err}
return {rawget(_G, 'redis') == redis, rawget(_G, 'nope') == nil, rawget(cjson, 'null') == cjson.null, rawget({5}, 1), cmsgpack._NAME, cmsgpack._VERSION}
table.setn({}, 1)
return redis.call('xrange', KEYS[1] .. 'none', ' 1', '+')
local t = setmetatable({}, {__readonly = true, __index = {a = 1}}) rawset(t, 'b', 2) return {rawget(t, 'a') == nil, next(t)}
return {pcall(function() pairs(1) end)}
