-- Prepares rspamd for Mailrewind's rescans. Load it with dofile() from rspamd.local.lua.
--
-- Every scan runs all checks. A milter scan adds an encrypted record of its input to the email. A rescan trains no
-- classifier, sees the time of the first scan, and has a reply that identifies this module.
-- docs/design/scan-records.md specifies the record.
--
-- luacheck: read globals rspamd_config rspamd_paths

local rspamd_hash = require 'rspamd_cryptobox_hash'
local rspamd_logger = require 'rspamd_logger'
local rspamd_secretbox = require 'rspamd_cryptobox_secretbox'
local rspamd_util = require 'rspamd_util'

local KEY_PATH = rspamd_paths.LOCAL_CONFDIR .. '/mailrewind.key'
local MIN_KEY_LENGTH = 16
local BYTE_ORDER_MARK = '\239\187\191'
local FIELD_NAME = 'X-Mailrewind-Scan'
local FIELD_LINE_LENGTH = 76
local FORMAT_VERSION = '\1'
local FIELD_HASH_BYTES = 4
local MAX_COMPRESSED_BYTES = 32 * 1024
local MAX_RECORD_BYTES = 1024 * 1024

-- Keeps the length of a record from revealing a few Bcc recipients.
local PADDING_BLOCK_BYTES = 256

local RECORDING_CACHE_KEY = 'mailrewind_recording'

-- rspamd keeps a pointer to this string, and quotes it in its log.
local MISSING_CLASSIFIER = 'none (a Mailrewind rescan must not learn)'

-- What rspamd's proxy passes on from the MTA, besides the recipients.
local REQUEST_HEADER_NAMES = {
  'Queue-ID', 'From', 'IP', 'Helo', 'Hostname', 'User', 'TLS-Cipher', 'TLS-Version', 'TLS-Cert-Issuer', 'Mailer',
  'MTA-Name', 'MTA-Tag', 'Settings-ID',
}

-- The field numbers of the protobuf message ScanRecord.
local RECORD_FIELDS = {
  request_headers = 1, scan_time = 2, content_digest = 3, field_hashes = 4, removed_fields = 5, changed_field_names = 6,
}

-- Returns a secretbox for the key in KEY_PATH, or nil and an error message.
local function load_secretbox()
  local file, open_error = io.open(KEY_PATH, 'rb')
  if not file then
    return nil, open_error
  end
  local key = (file:read('*a') or ''):gsub(BYTE_ORDER_MARK, ''):match('^%s*([!-~]+)%s*$')
  file:close()
  if not key or #key < MIN_KEY_LENGTH then
    return nil, string.format('%s must hold one word of at least %d ASCII characters', KEY_PATH, MIN_KEY_LENGTH)
  end
  return rspamd_secretbox.create(key)
end

local secretbox, key_error = load_secretbox()
if not secretbox then
  rspamd_logger.errx(rspamd_config, 'mailrewind.lua writes no scan records: %s', key_error)
end

-- Searches the worker sections, whose nesting depends on how the configuration spells them.
local function find_spam_field_name(section)
  for key, value in pairs(section) do
    local name = key == 'spam_header' and value or type(value) == 'table' and find_spam_field_name(value)
    if name then
      return name
    end
  end
end

local spam_field_name = find_spam_field_name(rspamd_config:get_ucl().worker or {}) or 'X-Spam'

local function encrypt_bytes(plaintext, line_length)
  local ciphertext, nonce = secretbox:encrypt(plaintext)
  local encrypted = FORMAT_VERSION .. tostring(nonce) .. tostring(ciphertext)
  return tostring(rspamd_util.encode_base64(encrypted, line_length))
end

local function encode_varint(number)
  if number < 128 then
    return string.char(number)
  end
  return string.char(number % 128 + 128) .. encode_varint(math.floor(number / 128))
end

-- Every field of a ScanRecord is length-delimited. `values_by_name` has a list of strings for each.
local function encode_record(values_by_name)
  local parts = {}
  for name, values in pairs(values_by_name) do
    for _, value in ipairs(values) do
      parts[#parts + 1] = encode_varint(RECORD_FIELDS[name] * 8 + 2) .. encode_varint(#value) .. value
    end
  end
  return table.concat(parts)
end

local function compute_sha256(data)
  return rspamd_hash.create_specific('sha256', data):bin()
end

local function list_request_headers(task)
  local lines = {}
  for _, name in ipairs(REQUEST_HEADER_NAMES) do
    local value = task:get_request_header(name)
    if value then
      lines[#lines + 1] = name .. ':' .. tostring(value)
    end
  end
  for _, recipient in ipairs(task:get_recipients('smtp') or {}) do
    lines[#lines + 1] = 'Rcpt:' .. recipient.raw
  end
  return lines
end

-- Returns the hashes of all header fields, and the fields that will not reach the mailbox unchanged.
local function describe_fields(task, is_removed_by_name)
  local hashes, removed_fields = {}, {}
  local queue_id = task:get_queue_id()
  -- The milter ends a field with CRLF, and folds it with LF.
  for field in tostring(task:get_raw_headers() or ''):gmatch('(..-)\r\n') do
    hashes[#hashes + 1] = compute_sha256(queue_id .. field):sub(1, FIELD_HASH_BYTES)
    local name = field:match('^[^:]*'):lower()
    if is_removed_by_name[name] or name:find('^x%-mailrewind%-') then
      removed_fields[#removed_fields + 1] = field
    end
  end
  return table.concat(hashes), removed_fields
end

local function finish_recording(task)
  local recording = task:cache_get(RECORDING_CACHE_KEY)
  if not recording or recording.is_finished then
    return
  end
  recording.is_finished = true
  local action = task:get_metric_action()
  if action == 'add header' then
    recording.is_removed_by_name[spam_field_name:lower()] = true
  elseif action == 'rewrite subject' then
    recording.is_removed_by_name.subject = true
  end
  local changed_names = {}
  for name in pairs(recording.is_removed_by_name) do
    changed_names[#changed_names + 1] = name
  end
  local field_hashes, removed_fields = describe_fields(task, recording.is_removed_by_name)
  local record = encode_record({
    request_headers = recording.request_headers,
    scan_time = { string.format('%d', task:get_date({ format = 'connect', gmt = true })) },
    content_digest = { compute_sha256(task:get_content()) },
    field_hashes = { field_hashes },
    removed_fields = removed_fields,
    changed_field_names = changed_names,
  })
  local compressed = tostring(rspamd_util.gzip_compress(record))
  if #record > MAX_RECORD_BYTES or #compressed > MAX_COMPRESSED_BYTES then
    rspamd_logger.warnx(task, 'omitting a scan record of %s bytes (limit %s), compressed to %s (limit %s)',
      #record, MAX_RECORD_BYTES, #compressed, MAX_COMPRESSED_BYTES)
    return
  end
  local padded = compressed .. string.rep('\0', -#compressed % PADDING_BLOCK_BYTES)
  local value = encrypt_bytes(padded, FIELD_LINE_LENGTH):gsub('%s+$', ''):gsub('%s+', '\n\t')
  task:set_milter_reply({ add_headers = { [FIELD_NAME] = { value = value, order = 1 } } })
end

-- Replaces a method of all tasks with `wrapper`, whose first argument is the original method.
local function wrap_method(task, name, wrapper)
  local methods = getmetatable(task).__index
  local original = methods[name]
  methods[name] = function(...)
    return wrapper(original, ...)
  end
end

-- rspamd has no getter for the header changes that other modules request.
local function record_header_changes(set_milter_reply, task, reply)
  local recording = task:cache_get(RECORDING_CACHE_KEY)
  if recording then
    local is_removed_by_name = recording.is_removed_by_name
    for name in pairs(reply.add_headers or {}) do
      is_removed_by_name[string.lower(name)] = is_removed_by_name[string.lower(name)] or false
    end
    for name in pairs(reply.remove_headers or {}) do
      is_removed_by_name[string.lower(name)] = true
    end
  end
  -- An empty table becomes a JSON array, and the milter would ignore all later changes that are merged into it.
  for _, key in ipairs({ 'add_headers', 'remove_headers' }) do
    if reply[key] and not next(reply[key]) then
      reply[key] = nil
    end
  end
  return set_milter_reply(task, reply)
end

local function wrap_task_methods(first_task)
  wrap_method(first_task, 'set_milter_reply', record_header_changes)
  wrap_method(first_task, 'set_rmilter_reply', record_header_changes)
  -- No callback runs after the setting want_spam, or after the flag skip.
  wrap_method(first_task, 'set_settings', function(set_settings, task, settings)
    if type(settings) == 'table' and settings.whitelist ~= nil then
      finish_recording(task)
    end
    return set_settings(task, settings)
  end)
  wrap_method(first_task, 'set_flag', function(set_flag, task, flag, ...)
    if flag == 'skip' and ... ~= false then
      finish_recording(task)
    end
    return set_flag(task, flag, ...)
  end)
  -- rspamd has no setter for the time with which DATE_IN_PAST compares the Date field.
  wrap_method(first_task, 'get_date', function(get_date, task, ...)
    local options = ...
    local is_message_date = type(options) == 'table' and options.format == 'message'
    local scan_time = not is_message_date and task:get_request_header('X-Mailrewind-Scan-Time')
    return scan_time and tonumber(tostring(scan_time)) or get_date(task, ...)
  end)
end

local function is_rescan(task)
  return task:get_request_header('X-Mailrewind-Rescan') ~= nil
end

local function start_rescan(task)
  -- The controller would fail the scan that `learn` prepares. Mailrewind refuses its unmarked reply instead.
  if task:get_worker():get_name() == 'controller' then
    return
  end
  -- A learning request displaces autolearning, whatever the classifiers' settings, and then finds nothing to train.
  task:learn(true, MISSING_CLASSIFIER)
  task:append_message(spam_field_name, 'mailrewind_spam_field')
  if secretbox then
    task:append_message(encrypt_bytes('key check', 0), 'mailrewind_key_check')
  end
end

-- The task's cache works only once the email is parsed, so this cannot be part of start_scan.
local function start_recording(task)
  if is_rescan(task) or not task:has_flag('milter') then
    return
  end
  task:set_milter_reply({ remove_headers = { [FIELD_NAME] = 0 } })
  if secretbox and task:get_queue_id() then
    task:cache_set(RECORDING_CACHE_KEY, { request_headers = list_request_headers(task), is_removed_by_name = {} })
  end
end

local are_methods_wrapped = false

local function start_scan(task)
  if not are_methods_wrapped then
    are_methods_wrapped = true
    wrap_task_methods(task)
  end
  -- Otherwise rspamd skips the remaining checks once the score exceeds the highest action's threshold.
  task:set_flag('pass_all')
  if is_rescan(task) then
    start_rescan(task)
  end
end

local function register_callback(name, stage, callback)
  rspamd_config:register_symbol({
    name = name,
    type = stage,
    -- The highest priority runs first in its stage, but last among idempotent symbols.
    priority = 1000,
    flags = 'empty,nostat,explicit_disable,ignore_passthrough',
    callback = callback,
  })
end

register_callback('MAILREWIND_START', 'connfilter', start_scan)
register_callback('MAILREWIND_START_RECORD', 'prefilter', start_recording)
register_callback('MAILREWIND_FINISH_RECORD', 'idempotent', finish_recording)
