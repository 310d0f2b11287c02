-- Appends the input and the result of each scan to scans.txt, and rewrites subjects that start with "Rewrite".
--
-- luacheck: read globals rspamd_config rspamd_paths

local rspamd_hash = require 'rspamd_cryptobox_hash'
local rspamd_util = require 'rspamd_util'

local function append_line(task, values)
  local file = assert(io.open(rspamd_paths.LOCAL_CONFDIR .. '/scans.txt', 'a'))
  file:write(tostring(task:get_queue_id()), ' ', table.concat(values, ' '), '\n')
  file:close()
end

local function log_input(task)
  local values = {
    rspamd_hash.create(task:get_content()):hex():sub(1, 16),
    tostring(task:get_request_header('From')),
    task:get_from_ip():to_string(),
    tostring(task:get_helo()),
    tostring(task:get_hostname()),
    tostring(task:get_user()),
  }
  for _, recipient in ipairs(task:get_recipients('smtp')) do
    values[#values + 1] = recipient.raw
  end
  append_line(task, values)
end

local function log_result(task)
  local values = {}
  for _, symbol in ipairs(task:get_symbols_all()) do
    values[#values + 1] = string.format('%s=%.2f', symbol.name, symbol.score)
  end
  table.sort(values)
  append_line(task, values)
end

local function rewrite_subject(task)
  if (task:get_subject() or ''):find('^Rewrite') then
    task:set_pre_result('rewrite subject')
  end
end

for stage, callback in pairs({ connfilter = log_input, postfilter = rewrite_subject, idempotent = log_result }) do
  rspamd_config:register_symbol({ name = 'TEST_' .. stage:upper(), type = stage, flags = 'empty', callback = callback })
end

-- Exceeds the spam threshold before any ordinary check has run.
rspamd_config:register_symbol({
  name = 'BLOCKLISTED',
  type = 'prefilter',
  score = 10,
  callback = function(task)
    -- The file stands for remote data, whose change no configuration shows.
    return task:get_subject() == 'Blocklisted'
      and not rspamd_util.file_exists(rspamd_paths.LOCAL_CONFDIR .. '/delisted')
  end,
})

rspamd_config:register_symbol({
  name = 'POSTFILTERED',
  type = 'postfilter',
  score = 0.5,
  callback = function(task)
    return (task:get_subject() or ''):find('^Postfiltered') ~= nil
  end,
})

local repeating_check_id = rspamd_config:register_symbol({
  name = 'TEST_REPEATING_CHECK',
  type = 'callback',
  callback = function(task)
    if task:get_subject() == 'Repeated' then
      for _, name in ipairs({ 'REPEATED', 'INTERLEAVED', 'REPEATED' }) do
        task:insert_result(name, 1)
      end
    end
  end,
})
for _, name in ipairs({ 'REPEATED', 'INTERLEAVED' }) do
  rspamd_config:register_symbol({ name = name, type = 'virtual', parent = repeating_check_id, score = 0.5 })
end
